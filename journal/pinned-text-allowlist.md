# Which files `pin-texts` accepts

`pin-texts` used the importer's reader and ignored further columns. A CSV with a record number, a note id and a status was
signed into the manifest, which every site receives and keeps.

| Option | Result |
|---|---|
| Refuse columns that the importer recognizes as a patient's | Fails open for every other name, such as `Fallnummer` |
| Search the texts for names and dates | Misses notes, and refuses public case reports |
| Ask for confirmation | Scripts and habit answer yes |
| Accept only `text`, `prompt`, `completion`, `messages` and `id` | Chosen. All 12 export shapes in the test are refused |

Plain text files and directories have no field names to check, and a delimited export that ends in `.txt` would be pinned whole, so
they are refused. Parquet and compressed files went with the importer's reader; 256 KiB of text needs neither. `id` stays because public
data sets have it, and its values are not signed. No error quotes a field name, because in a file without a header that is a note.

No check can tell a note from a public text when the file has nothing else: the bytes can be the same.
