# Bug 145: `restore --take-over`, run again, said that lost ticks were whole, and revived a ticket key

**How it showed.** Found by a check of the operators' commands. It forgot `keys/`, and so restored again. The second run said "whole up to tick 900" of a history that ended at 120, and let a ticket key hold that a call had put away.

**Cause.** The second run starts from the first one's opening, which says nothing of what that run had found, nor of the keys that it had dropped for its folder's new ones.

**Fix.** `restore` stores its findings with the generation's first checkpoint. A restore that ends at that checkpoint tells them again, and chooses among the keys as if it were the first.
Where there are none, as after `upgrade` or a restore by e83258b, history is whole up to the tick that the opening follows.

**Test.** `a_take_over_that_is_run_again_tells_the_same_losses_and_revives_no_ticket_key`.

**Cost.** A few bytes more in a generation's first checkpoint, which other readers pass over.

**Not chosen.** Reading the earlier generation again would also use a file that has been put back since. But it would not know the body ids or the newer key of the generation in between.

**Review.** The case that showed it now passes, and so does a restore of a store that e83258b had restored. A review found that, if e83258b had set the ticket keys, the second run refused the new keys that the first had made.

**Since the review.** `restore` draws the folder's new ticket key before it stores its findings, and notes the public half there. So a second run knows it for the newer: `a_take_over_that_is_run_again_accepts_the_keys_that_it_made_itself`.

**Review of that.** The first case and the review's both pass on real processes: the second take-over accepts the keys that the first made. A restore that is killed between its findings and its keys was not tried.
