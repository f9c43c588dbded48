"""Bugs as cases on real processes. Importing a module registers its cases."""

from importlib import import_module
from pkgutil import walk_packages

for module in walk_packages(__path__, f"{__name__}."):
    if module.name != f"{__name__}.__main__":
        import_module(module.name)
