import unittest

from .skips import unlisted

STALL = "the computer stalled for 1.2s, and the change went back whole"


class SkipsTest(unittest.TestCase):
    def test_a_skip_that_is_not_listed_is_named(self):
        skipped = {"model::wide": "takes minutes", "gate::flaky": "takes minutes", "web #1": "vitest skipped it"}
        self.assertEqual(unlisted(skipped), ["gate::flaky", "web #1"])

    def test_skips_beyond_their_number_are_named(self):
        self.assertEqual(unlisted({f"story {nth}": STALL for nth in range(3)}), ["story 2"])
