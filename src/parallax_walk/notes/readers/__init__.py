"""Readers turn source files into changes and links. They never see the store."""
