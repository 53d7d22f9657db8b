// Joins, walks east for a second among the whole crowd, and leaves: walk GATES CERTIFICATE_HASH TICKET
#include <quayside.h>
#include <stdio.h>
#include <threads.h>

int main(int argc, char **argv) {
  if (argc != 4) return fputs("usage: walk GATES CERTIFICATE_HASH TICKET\n", stderr), 2;
  QuaysideAdmission admission = {.gates = argv[1], .certificates = argv[2], .ticket = argv[3]};
  QuaysideClient *client = quayside_connect(&admission, false);
  if (!client) return fputs("that is no admission\n", stderr), 2;
  quayside_view(client, &(QuaysideViewing){.whole_crowd = 1});

  uint64_t started = 0;
  for (bool is_leaving = false;; thrd_sleep(&(struct timespec){.tv_nsec = 16000000}, NULL)) {
    QuaysideEvent event;
    while (quayside_poll(client, &event) == QUAYSIDE_STATUS_OK) {
      switch (event.kind) {
      case QUAYSIDE_EVENT_KIND_CONNECTED:
      case QUAYSIDE_EVENT_KIND_REFUSED:
        quayside_act(client, &(QuaysideIntent){.heading = 0, .pace = 1.3f}, 0);
        break;
      case QUAYSIDE_EVENT_KIND_ACCEPTED:
        started = event.tick;
        break;
      case QUAYSIDE_EVENT_KIND_LEFT:
        return quayside_free(client), 0;
      case QUAYSIDE_EVENT_KIND_TURNED_AWAY:
      case QUAYSIDE_EVENT_KIND_ENDED:
      case QUAYSIDE_EVENT_KIND_PANICKED:
        return fprintf(stderr, "%s\n", event.text), quayside_free(client), 1;
      default:
        break;
      }
    }

    // A game would draw frame.bodies here.
    QuaysideFrame frame;
    quayside_frame(client, &frame);
    if (started && frame.tick >= started + 30 && frame.body_count && !is_leaving) {
      const QuaysideBody *me = &frame.bodies[0];
      printf("a second later I am at %.2f, %.2f, among %u others\n", me->x, me->y, frame.body_count - 1);
      is_leaving = quayside_leave(client) == QUAYSIDE_STATUS_OK;
    }
  }
}
