# A replaced certificate or ticket key was still used (M8, U1)

**Found by** independent tests.

**How it showed.** M8: a cluster shrank, the gates' certificate was replaced, and it grew again. The new gate showed the old one. U1: an operator wrote their own `tickets.pub` after `init`. Their tickets were refused, and the replaced key still let people in.

**Cause.** A machine's certificate always overruled the operator's, since it may be renewed there. The bundles had a copy of the old ticket key, and nothing compared the two.

**Fix.** A machine with no gate takes the operator's self-signed certificate, and whichever `public.pem` was issued later. To delete a certificate with its last gate was not enough: earlier releases have left them, and it may be the only renewed copy.
A bundle's `tickets.pub` is now a second name of the operator's file. That cannot help bundles that were copied before, or a file that is moved into place. So gates and control replicas tell which key they started with, and `status` warns of any other than the operator's.

**Tests.** `a_machine_with_no_gate_gets_the_operators_certificate_unless_its_own_is_later`, `a_ticket_key_that_is_written_over_the_clusters_is_in_every_bundle_at_once` and `a_part_that_goes_by_another_ticket_key_than_the_operators_is_named`.

**Cost.** None.
