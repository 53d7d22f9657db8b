# Turns in an outage, and leaving the queue

Three holes were left in the queue's order after [bug 233](bugs/bug-233-the-queues-places.md), and one after [bug sdk-3](bugs/bug-sdk-3-a-body-after-leaving-the-queue.md).

## A gate that starts during the outage

With every control replica down, a fan at a freshly restarted gate was overtaken by one who came 4 s later to another.
The first guess was that the gate dropped hellos until it had the cluster state. It did, but that was the smaller half. A process waits for the venue's time before it does anything,
and only control replicas tell the time, so this gate had not even opened its port.

| Option | Why, or why not |
|---|---|
| Learn the time and the cluster state from other gates | All gates may have restarted. And a gate, which faces the internet, would get a say in another's clock and keys |
| Go by the gate's own wall clock | It can be wrong, and a clock here never goes back |
| **Open the port at once, count from zero, and date the hellos when the time is known** | Chosen. An interval on the monotonic clock needs nobody |

Such a gate answers nobody. It keeps the first hello of each session unread, 4,096 to a thread, and checks those tickets before any others once it has the keys.

## A reload after the gate has restarted

The gate's memory and the client's stub were the only two copies of a turn.

| Option | Why, or why not |
|---|---|
| The client stores its stub | It needs a new call in four SDKs, which each game must then use. Any other device of the player's still lacks it |
| The gate writes turns to disk | Gates have none, and a machine may not come back |
| **A gate without a lease tells its partners** | Chosen. They take over its entries as they are, and pass them on, so a gate that has restarted learns them again |

Bug 233 had rejected that, as its test restarts every gate at once. The stub covers that case, so the two together lose a turn only if the gate, its partners and the client all restart in one outage.
A thread sends each partner at most 128 turns five times a second, and none while it has a lease.

## A gate that dies before it gives a stub

A stub was given only for a repeated hello, and only after half a second if the gate still had its lease. It is now given as soon as the ticket is checked, which removes that threshold and costs one small message a join.
A gate that dies before it has read a hello has told nobody, and no design can keep that turn.

## Leaving

`leave` only hung up, which the venue cannot tell from a reload. So the place was kept for five minutes, and a fan who left and came again was first once more, past those who had been told that they had moved up.
And nothing but a wait of 1.5 s kept a hello that was still on its way from making a body.

A client already resumed its session afterwards, to learn whether it had a body. It now adds a `Leave` to that hello, which released gates ignore. The log checks the ticket, takes the place away, and records the session as turned away,
so that no later copy of a hello can begin it. Letting a gate's word suffice would have been simpler, but one stolen gate could then empty the queue.

**Tests.** `a_turn_counts_from_a_hello_to_a_gate_that_has_yet_to_hear_the_control_group`, `a_turn_that_was_taken_in_an_outage_is_known_to_the_gates_partner`,
`a_first_hello_gets_a_stub_at_once_though_the_gate_knows_of_no_outage`, `one_who_leaves_the_queue_loses_their_turn_and_gets_no_body_from_a_hello_that_was_on_its_way`,
and on real processes `a_turn_that_is_taken_at_a_gate_which_starts_in_an_outage_is_kept`.
