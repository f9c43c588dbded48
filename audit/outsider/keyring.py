"""A unit's keys, and how a key list replaces them. It is all in flash."""

from typing import Any

from . import wire


class Keyring:
    def __init__(self, flash: dict[str, Any]) -> None:
        self.root = bytes.fromhex(flash["root_public_key"])
        self.pairs = bytes.fromhex(flash["telemetry_key"] + flash["control_key"] + flash["spare_keys"])
        self.flashed: int = flash["generation"]
        self.use(bytes.fromhex(flash["key_list"]))

    def use(self, key_list: bytes) -> None:
        self.number, self.signers = wire.number(key_list[:2]), frozenset((key_list[2:34], key_list[34:66]))
        at = min(32 * ((self.number >> 8) - self.flashed), len(self.pairs) - 32)
        self.telemetry, self.control = self.pairs[at : at + 16], self.pairs[at + 16 : at + 32]

    def offer(self, key_list: bytes) -> None:
        if wire.number(key_list[:2]) > self.number and wire.is_signed(self.root, key_list):
            self.use(key_list)
