# H6, H7, W8, J28 and H9: who counts as being inside

**Who found it.** Independent tests, on real processes. J28 was known from reading.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| H6, J17 | A fan who had just left lost their turn in a restart | The new schedule dated their last session's end after their stub | The log keeps the time of the end | `a_restart_of_the_schedule_does_not_date_a_sessions_end_after_a_stub_from_the_outage` |
| H7 | A fan who was inside, and queued with a new pass, was turned away as `Overloaded` | Only one with no body was made to wait | They wait, and keep the old body meanwhile | `one_who_is_inside_and_willing_to_wait_for_a_new_pass_waits_through_an_overload` |
| W8 | A spectator who reloaded was shut out by closed doors | The doors were looked at before their session | A new session that replaces one passes closed doors, overload and the limit | `a_spectator_who_reloads_gets_back_past_closed_doors` |
| J28 | A performer beyond the capacity could keep that place as a fan, by way of a second performer's body | A held place did not say whose it had been | It does, and is no fan's while the house is over its capacity | `a_performer_beyond_the_capacity_keeps_no_place_as_a_fan_by_way_of_another_performers_body` |
| H9 | Such a performer lost their body on joining as a fan, against `docs/protocol.md` | The page lacked [an exception that is meant](bug-a-performer-returns-as-a-fan.md) | It and P6 name it | None: the server is unchanged |

**Cost.** About 9 bytes of the control group's state for each player whose session has lately ended.
