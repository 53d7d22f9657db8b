# Drawing everyone, and playing in time

The page used to invent everybody beyond the nearest 230. With [the whole crowd](../docs/whole-crowd.md) it has every real body, but
about two seconds late, while frames show the nearest as they are now. [The page's document](../docs/page.md) says how it ended up.

## One person, two clocks

A walker is 3 m further on in the frames than in the whole crowd, and a runner 8 m. In the pit, frames reach less than 4 m.

| Way | |
|---|---|
| Fade one out and the other in | Two people for a moment. It is what we set out to remove. |
| Carry the far crowd forward by its velocity | Not built. Two seconds along the tangent turn a circle pit of radius 4 m into one of 6.4 m, on top of those who stand around it. It would draw people where nobody ever was. |
| **Let the drawn person walk to whichever tier has them** | Chosen. Coming in, they hurry. Going out, they would walk *back* into their own past, so they wait at the edge until the whole crowd has got there. |

The price is that hurry and that wait, and only those who move pay it. A test walks and runs someone past the camera: at 60 pictures a second no step is over 13 cm
for a walker or 26 cm for a runner, and none is backward. My first limit on the hurry forgot the person's own speed, and the test found a runner still 1.7 m behind
after 1.6 s in the frames.

The stream says who keeps jumping, but not when. They are drawn jumping on the song's beat, which is when they did, or a whole number of beats from it, if they keep time.

## What it costs

Processor time of the page's thread in Chromium, for a picture with 40,000, less that for a picture with the demo's 300. The computer was busy with other work,
and one run of the second row gave less than nothing from the stage, so trust these to a millisecond or two.

| | In the pit | From the stage | From the air |
|---|---|---|---|
| A row of state for each of the 40,000 (394d86e) | 6.5 ms | 7.0 | 7.1 |
| Rows only for those in focus; the rest go straight to a shader | 3.9 | 3.8 | 2.0 |
| Rows kept in the order of drawing, and not at their place in a hash table; focus 24 m, not 26 | 3.1 | 2.3 | 2.3 |

I guessed 30 ns a person for the first, and it was 160. After the second, the 5,000 who were left cost as much as the other 35,000. A profile put that on the first
touch of each row, scattered over megabytes. With the rows in order, sorting them into levels of detail fell from 1.65 to 0.26 ms.

Not built: giving the graphics card each showing once, and letting it work out the places in between. It would save most of what is left, but would put the rules for
that in a shader as well as in both clients.

## Music

A song is composed in a worker from its number, into one buffer. So it is started just as a recording is, with one call, and nothing has to be scheduled note by note on a thread
that may stall. It is handed to the sound card 0.7 s ahead, and then kept in time by changing its speed by at most 0.3%.

The test notes the moment for which each browser asked its sound card, on the computer's own clock, so a busy computer does not move it. Two players, 15 and 300 ms away
through real relays, were 0.5 and 0.4 ms apart in two runs. Both lines are as long one way as the other; half of any difference between the two ways would add to that.

Bots count beats from the start of their script. Every song lasts a minute, which is a whole number of beats at any tempo, so one script is in time through all of them.

## A phone

A page from another computer is not a secure context, so it has no WebTransport, and gates take `ws://` only from their own computer. Relaxing that would put tickets on
the network in the clear. So `--listen` serves the page over TLS with the gates' certificate, at the price of one warning. It has been run only in Chromium's
imitation of a phone.

**Not measured:** the frame rate on any graphics card, and how the music sounds: a test holds only that it is on the beat and does not clip.

## Two commits in turn

On a quiet computer of 32 cores, two commits ran in turn, three times each. The limit is 4 ms, and one run missed it:

| Commit | The 40,000 add, ms: from the pit | From the stage | From the air | Decoding, ms a tick |
|---|---|---|---|---|
| 97cc1e8 | 2.75, 2.75, 3.12 | 2.78, 3.23, 2.86 | 1.77, 2.00, 2.21 | 2.28, 1.97, 2.31 |
| 4747e49 | 2.66, 3.35, **4.13** | 2.50, 3.13, 2.74 | 1.78, 1.89, 2.00 | 3.02, 2.21, 2.47 |
