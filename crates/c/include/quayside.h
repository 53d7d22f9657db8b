// Quayside's client, for C and C++. Generated from crates/c/src: do not edit. README.md says how to use it.

#ifndef QUAYSIDE_H
#define QUAYSIDE_H

#include <stdbool.h>
#include <stdint.h>

// As a `budget_kbit`, what other libraries call a budget of 0: only the player's own body is sent, in about 30 kbit/s.
#define QuaysideBUDGET_HIDDEN 65535

enum QuaysideStatus
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  QUAYSIDE_STATUS_OK,
  // There is no event, or the player has not joined yet.
  QUAYSIDE_STATUS_NOT_YET,
  // Too much is waiting. Take the events, and try again in a later frame.
  QUAYSIDE_STATUS_BUSY,
  // A null pointer, text that is not UTF-8, or a number out of range.
  QUAYSIDE_STATUS_BAD_ARGUMENT,
  // The session is over, or the player is leaving. Its last event says why.
  QUAYSIDE_STATUS_ENDED,
  // The library met a bug of its own. Free the client; a new one can be made.
  QUAYSIDE_STATUS_PANICKED,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum QuaysideStatus QuaysideStatus;
#else
typedef uint32_t QuaysideStatus;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

enum QuaysideEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The player is in, or back, with `body`. A spectator's is 0.
  // `number` names the cluster. Keep it with any body id that is to outlast this client.
  QUAYSIDE_EVENT_KIND_CONNECTED,
  // A gate has failed. Inputs can still be made.
  QUAYSIDE_EVENT_KIND_RECONNECTING,
  // The input `request` is applied at `tick`, or the cue `request` is logged as `number`.
  QUAYSIDE_EVENT_KIND_ACCEPTED,
  // `request` was refused, and `text` says why. If it was the latest input, the library makes its intent again,
  // without its jump, shove or emote. Otherwise it has no effect.
  QUAYSIDE_EVENT_KIND_REFUSED,
  // Whether `request` had any effect can no longer be told.
  QUAYSIDE_EVENT_KIND_UNKNOWN,
  // The cue `number` on the topic `name` says `text`. It starts at `tick`, `elapsed` ticks into it, and holds
  // for `lasts`. `body` is the performer who gave it, or 0.
  QUAYSIDE_EVENT_KIND_CUE,
  // Answers `request`: `body` is that of the player `number`, called `name`, whose look is `text`.
  QUAYSIDE_EVENT_KIND_PERSON,
  // The followed player `number` has `body`, or 0 if they are not in the venue.
  QUAYSIDE_EVENT_KIND_FRIEND,
  // Ask the login service again, and give its answer to `quayside_renew`.
  QUAYSIDE_EVENT_KIND_RENEW,
  // The last event: the player has left.
  QUAYSIDE_EVENT_KIND_LEFT,
  // The last event: the venue is full or closed, as `text` says. Try again in `number` seconds.
  QUAYSIDE_EVENT_KIND_TURNED_AWAY,
  // The last event: no gate could be reached, or the venue ended the session. Show `text`, and do not rejoin unasked.
  QUAYSIDE_EVENT_KIND_ENDED,
  // The last event: the library met a bug of its own, which `text` describes.
  QUAYSIDE_EVENT_KIND_PANICKED,
  // The world has been restored or upgraded, and the cue `number` starts at a later `tick` than it did. Its fields are a cue's.
  QUAYSIDE_EVENT_KIND_CUE_MOVED,
  // The player has place `number` in the queue. `lasts` is a guess of the wait in seconds, or 0 if there is none.
  QUAYSIDE_EVENT_KIND_QUEUED,
  // The game has left thousands of cues unread, and `number` of the oldest that are over have been dropped.
  QUAYSIDE_EVENT_KIND_CUES_MISSED,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum QuaysideEventKind QuaysideEventKind;
#else
typedef uint32_t QuaysideEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

enum QuaysideLayer
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint8_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The player's own body, predicted up to the present.
  QUAYSIDE_LAYER_OWN,
  // One of the nearest, a performer or a friend, as of a moment ago.
  QUAYSIDE_LAYER_NEAR,
  // One of the whole crowd, as of about two seconds ago.
  QUAYSIDE_LAYER_FAR,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum QuaysideLayer QuaysideLayer;
#else
typedef uint8_t QuaysideLayer;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// One player. Any thread may use it, but only one at a time.
typedef struct QuaysideClient QuaysideClient;

// What a login service gives a player. Each is UTF-8 that ends in a zero, and is copied.
typedef struct QuaysideAdmission {
  // Each is `host:port`, with commas between them.
  const char *gates;
  // The SHA-256 hashes of self-signed certificates, in hex, with commas between them. If it is null or
  // empty, this computer's authorities are trusted.
  const char *certificates;
  const char *ticket;
} QuaysideAdmission;

// Its kind says which fields it uses. The rest are zero. It holds no pointer, so it can be kept.
typedef struct QuaysideEvent {
  QuaysideEventKind kind;
  uint32_t body;
  // What the caller named the call that this answers.
  uint64_t request;
  uint64_t tick;
  uint64_t number;
  uint32_t lasts;
  uint32_t elapsed;
  uint32_t name_length;
  uint32_t text_length;
  // UTF-8, with a zero after it.
  char name[56];
  // UTF-8, with a zero after it.
  char text[408];
} QuaysideEvent;

// A body, ready to be drawn. It is 24 bytes.
typedef struct QuaysideBody {
  // The same for as long as it is in the venue. Its place in the array is not.
  uint32_t id;
  float x;
  float y;
  // Of its lowest point.
  float z;
  // Not a number for a far body that has not been seen to walk: turn it to the stage.
  float facing;
  // 1 is surfing, 2 airborne, 4 shoving, 8 a performer.
  uint8_t flags;
  // From 1 to 15, or 0 for none.
  uint8_t emote;
  QuaysideLayer layer;
  // How much of its full radius it has, in eighths. Under 8 it is a newcomer, or was built on or crushed: draw it no larger.
  uint8_t size;
} QuaysideBody;

// Something solid with a level top, such as the stage, a barrier or a bridge. An operator may move it.
typedef struct QuaysideBlock {
  float west;
  float south;
  float east;
  float north;
  float height;
  // 0 if it stands on the ground.
  float underside;
} QuaysideBlock;

// All that there is to draw. Its arrays are the library's, and last until the next `quayside_frame` or `quayside_free`.
typedef struct QuaysideFrame {
  // The clock that all players share, at this moment: ticks, 30 to the second, with their fraction. 0 until it is known.
  double tick;
  // Each body once. The player's own is first.
  const struct QuaysideBody *bodies;
  const struct QuaysideBlock *blocks;
  uint32_t body_count;
  uint32_t block_count;
  // The venue's north-east corner. Its south-west one is the origin.
  float size_x;
  float size_y;
} QuaysideFrame;

// A named part of the venue. It lies within this rectangle.
typedef struct QuaysideZone {
  float west;
  float south;
  float east;
  float north;
  // 1 is fans, 2 performers and 4 spectators. The four high bits are the passes of a show's rules.
  uint8_t admits;
  // Not 0 if nobody in it shoves, is shoved or surfs.
  uint8_t calm;
  uint32_t name_length;
  // UTF-8, with a zero after it. A longer one is cut.
  char name[256];
} QuaysideZone;

// What a player wants. It holds until the next, but a jump, shove or emote happens once. All zeros stands still.
typedef struct QuaysideIntent {
  // Which way to go.
  float heading;
  // Which way to look, and so to shove.
  float facing;
  // Metres a second, up to a sprint of 4. When pressing, the effort from 0 to 1.
  float pace;
  // As the protocol numbers them: 0 walks, 1 presses into whatever is ahead, 2 surfs.
  uint8_t stance;
  // Not 0 to jump.
  uint8_t jump;
  // Not 0 to shove.
  uint8_t shove;
  // From 1 to 15, or 0 for none.
  uint8_t emote;
} QuaysideIntent;

// The public part of the board of a show's own rules.
typedef struct QuaysideBoard {
  // The final tick at whose end it was so.
  uint64_t tick;
  // The id of the module, whose author says what the bytes mean.
  uint64_t module;
  uint8_t bytes[256];
} QuaysideBoard;

// What the player wants to be sent. All zeros is what a new client has.
typedef struct QuaysideViewing {
  float camera_x;
  float camera_y;
  // The most to be sent in any second, from 100 to 300. 0 is 300. While nothing is drawn, ask for `QuaysideBUDGET_HIDDEN`.
  uint16_t budget_kbit;
  // Not 0 for every body in the venue, and not only the nearest few hundred.
  uint8_t whole_crowd;
  // Not 0 to have the crowd finest around the camera, and not around the player's body.
  uint8_t has_camera;
} QuaysideViewing;

// A cue for a performer to give.
typedef struct QuaysideCue {
  // When it starts. 0 is two seconds after the venue takes it.
  uint64_t tick;
  const char *topic;
  const char *data;
  // For how many ticks it holds. With 0 it is a mere moment.
  uint32_t lasts;
  // How many ticks of it have gone by when it starts.
  uint32_t elapsed;
} QuaysideCue;

// One moment of a performer's stream, such as a pose.
typedef struct QuaysideSample {
  // When it was made.
  uint64_t tick;
  uint32_t body;
  // So many of the bytes were sent. The rest are zeros.
  uint32_t length;
  uint8_t bytes[256];
} QuaysideSample;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts to join, and returns at once. The first event says how it went. Returns null only for a bad argument.
// With `renews`, the caller promises to answer `QUAYSIDE_EVENT_KIND_RENEW`, so that the ticket may expire.
struct QuaysideClient *quayside_connect(const struct QuaysideAdmission *admission,
                                        bool renews);

// As `quayside_connect`, but where there is no room the player waits their turn. `QUAYSIDE_EVENT_KIND_QUEUED` tells
// their place. To stop waiting, leave or free the client.
struct QuaysideClient *quayside_queue(const struct QuaysideAdmission *admission,
                                      bool renews);

// Hangs up. The body stays for 90 s, and the same ticket finds it again. The client's threads end by themselves
// a moment later, so never unload the library.
void quayside_free(struct QuaysideClient *client);

// Takes the oldest event. Call it in each frame for as long as it returns `QUAYSIDE_STATUS_OK`.
QuaysideStatus quayside_poll(struct QuaysideClient *client, struct QuaysideEvent *event);

// Gives all that there is to draw, without copying it. Another thread has drawn it since the last call, for about this moment.
QuaysideStatus quayside_frame(struct QuaysideClient *client,
                              struct QuaysideFrame *frame);

// Gives the height of the floor of someone whose feet are at about this place, as of the last `quayside_frame`. With an infinite
// `z` it is the highest. It is not a number in a wall or outside. Gives `QUAYSIDE_STATUS_NOT_YET` until the venue has come.
QuaysideStatus quayside_floor_under(struct QuaysideClient *client,
                                    float x,
                                    float y,
                                    float z,
                                    float *height);

// Copies the `nth` zone, from 0, that holds someone whose feet are at this place, as of the last `quayside_frame`. Gives
// `QUAYSIDE_STATUS_NOT_YET` if there are no more.
QuaysideStatus quayside_zone_at(struct QuaysideClient *client,
                                float x,
                                float y,
                                float z,
                                uint32_t nth,
                                struct QuaysideZone *zone);

// Sends an input. Call it when the intent changes, and at most 30 times a second. If it returns `QUAYSIDE_STATUS_OK`,
// one event answers it, with `request`, which is any number. A field out of its range gives `QUAYSIDE_STATUS_BAD_ARGUMENT`.
QuaysideStatus quayside_act(struct QuaysideClient *client,
                            const struct QuaysideIntent *intent,
                            uint64_t request);

// Says a word from 1 to 65,535 to the show's own rules, such as a vote. It is answered as `quayside_act` is. The rules
// hear it once if it is accepted, and otherwise never.
QuaysideStatus quayside_say(struct QuaysideClient *client,
                            uint16_t word,
                            uint64_t request);

// Copies the board of the show's own rules, as of the last `quayside_frame`. Gives `QUAYSIDE_STATUS_NOT_YET` if the show
// has none. If it has, a body whose `emote` is above 8 wears the badge `emote - 8`.
QuaysideStatus quayside_board(struct QuaysideClient *client,
                              struct QuaysideBoard *board);

// Says what the player wants to be sent. It may be called in every frame, and before the player has joined.
QuaysideStatus quayside_view(struct QuaysideClient *client, const struct QuaysideViewing *viewing);

// Asks whose a body is. That never changes, so keep the answer. About 40 are answered in a second.
QuaysideStatus quayside_who(struct QuaysideClient *client, uint32_t body, uint64_t request);

// Asks which number the player with this id has, whether or not they have ever come. It comes as the `number` of a
// `QUAYSIDE_EVENT_KIND_ACCEPTED`, and never changes. Five are answered in a second.
QuaysideStatus quayside_number_of(struct QuaysideClient *client,
                                  const char *id,
                                  uint64_t request);

// Has up to eight players shown wherever they are, in place of any before.
QuaysideStatus quayside_follow(struct QuaysideClient *client, const uint64_t *players, uint32_t count);

// Gives a cue, as a performer.
QuaysideStatus quayside_cue(struct QuaysideClient *client, const struct QuaysideCue *cue, uint64_t request);

// Sends everyone else 1 to 256 bytes, as a performer: a pose, say. They are copied. One sample goes in each tick at most, and any
// may be lost. No event answers it. Any other length, or a ticket that is not a performer's, gives `QUAYSIDE_STATUS_BAD_ARGUMENT`.
QuaysideStatus quayside_stream(struct QuaysideClient *client,
                               const uint8_t *bytes,
                               uint32_t length);

// Copies the newest sample of a performer's stream, as of the last `quayside_frame`. Gives `QUAYSIDE_STATUS_NOT_YET` if none has
// come from that body for a second. After that, the next may be of any tick.
QuaysideStatus quayside_sample(struct QuaysideClient *client,
                               uint32_t body,
                               struct QuaysideSample *sample);

// Answers `QUAYSIDE_EVENT_KIND_RENEW`. It may also be called unasked, with or without `renews`.
QuaysideStatus quayside_renew(struct QuaysideClient *client, const struct QuaysideAdmission *admission);

// Takes the body out of the venue, once every input has its answer. It ends in `QUAYSIDE_EVENT_KIND_LEFT`.
QuaysideStatus quayside_leave(struct QuaysideClient *client);

// Copies the record of the cues that this program's players have had, for `quayside_recall_cues` in its next run. It sets
// `length` to the record's. If that is over `capacity`, it copies nothing and gives `QUAYSIDE_STATUS_NOT_YET`.
QuaysideStatus quayside_save_cues(uint8_t *bytes,
                                  uint32_t capacity,
                                  uint32_t *length);

// Takes what `quayside_save_cues` gave an earlier run. Call it before joining. If the world has been restored since, no
// player is told a moment twice. Any other bytes give `QUAYSIDE_STATUS_BAD_ARGUMENT`.
QuaysideStatus quayside_recall_cues(const uint8_t *bytes,
                                    uint32_t length);

// For testing how a game takes a bug in this library. It panics in this call, and on the client's thread once that has joined.
QuaysideStatus quayside_inject_panic(struct QuaysideClient *client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* QUAYSIDE_H */
