"""Every safety rule of the token consensus. Pure: no I/O, clock or random source.

`machine.apply_input` is the one entry point. Read in this order: records, chain, acceptor, state,
inputs, outputs, machine, and then the rules in the order in which it lists them.
docs/protocol.md has the safety argument.
"""
