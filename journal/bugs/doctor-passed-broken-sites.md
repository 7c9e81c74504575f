# `doctor` passed sites that could not work

**Found by** an independent test of deployments. `doctor` passed an expired API certificate, the device
`xpu` and an address that the machine did not have. It crashed when a proxy refused the model hub, and
failed a cached model in a working directory that it could not search. Another site's certificate in
`site.crt` cleared the alert about expiry, although the links kept the old one. A test of the operator's tools
added a `manifest_file` that conflicts with the stored manifest, with which the node does not start.

**Cause.** The checks parsed these settings without using them. The hub's HTTP library raises errors of
its own. The expiry was read from the file, without the key that the links load it with.

**Fix.** `doctor` binds both addresses, and accepts a port in use unless it sees that another process than
the site's node has it. The API's certificate gets the same check of its period as the site's. A device's
backend must be available. The expiry is read only from files that load as the links' credentials. The node
and `doctor` select the manifest with one function.

**Cost.** None. A privileged port still passes. Ports of other users needed [another fix](doctor-passed-files-of-another-user.md).

**Test.** `tests/admin/test_doctor.py`.
