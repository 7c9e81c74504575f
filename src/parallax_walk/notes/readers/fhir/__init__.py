"""FHIR DocumentReference and Patient resources of one server. No URL is ever fetched."""
