"""A black-box checker of the four promises.

It records what clients send and receive while faults are injected, and checks the record against
the promises and the documented API alone. `violations.py` lists what is promised.
"""
