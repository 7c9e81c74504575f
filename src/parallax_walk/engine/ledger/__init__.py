"""The copy of the ledger that each site keeps."""
