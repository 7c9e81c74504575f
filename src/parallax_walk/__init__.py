"""Peer-to-peer fine-tuning with one LoRA adapter that walks from site to site."""
