# Equal subject ids of two servers under one host became one patient

**Found.** An independent reading of the import, confirmed by a run. Tenants of one host differ only in the base
path of their URLs.

**Cause.** A server was identified by its host alone.

**Fix.** Within one host, the base path counts too, and `--server-alias` accepts it.

**Cost.** One question if a server changes its base path.

**Test.** `test_second_base_path_is_asked_about_once` in `tests/notes/test_fhir_references.py`.
