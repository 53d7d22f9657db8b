"""All the operators' stories. Each registers itself as its module is imported."""

from . import stories_bans, stories_calls, stories_cues, stories_disks, stories_fans, stories_five, stories_ids, stories_intents, stories_marks, stories_questions, stories_rules, stories_runbooks, stories_worlds, stories_zones  # noqa: F401
from .stage import STORIES  # noqa: F401
