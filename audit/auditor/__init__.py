"""A black-box audit of Quayside, written from its documents alone."""
