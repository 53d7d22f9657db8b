"""All the operators' stories. Each registers itself as its module is imported."""

from . import stories_calls, stories_disks, stories_five, stories_rules, stories_runbooks, stories_worlds  # noqa: F401
from .stage import STORIES  # noqa: F401
