using System;
using System.Text;

namespace Quayside
{
    /// <summary>
    /// One player. No call waits for the network, and only those that take or give a string allocate.
    /// Any thread may use it, but only one at a time.
    /// </summary>
    public sealed unsafe class Client : IDisposable
    {
        readonly Handle handle;
        Frame frame;

        // `renews` gains a way back in after the first ticket has expired. Off, because the client would wait for a
        // game that never answers. Turn it on if the game can ask its login service again. No gain was measured. See
        // journal/a-client-for-game-engines.md for the library; no page is on this alone.
        // `queues` gains a fair turn at a full venue. Off, because joining may then take hours. Turn it on if the game
        // shows the place. See journal/a-fair-queue.md.
        /// <summary>Starts to join. The first event says how it went.</summary>
        /// <param name="gates">Each is host:port.</param>
        /// <param name="certificates">The hashes of self-signed certificates, if the gates have those.</param>
        /// <param name="renews">Whether the game answers <see cref="EventKind.Renew"/>, so that the ticket may expire.</param>
        /// <param name="queues">Whether to wait in the queue where there is no room. <see cref="EventKind.Queued"/> tells the place.</param>
        public Client(string[] gates, string ticket, string[] certificates = null, bool renews = false, bool queues = false)
        {
            fixed (byte* g = Utf8(gates), c = Utf8(certificates), t = Utf8(ticket))
            {
                var admission = new Admission { Gates = g, Certificates = c, Ticket = t };
                byte renewing = (byte)(renews ? 1 : 0);
                handle = new Handle(queues ? Native.quayside_queue(&admission, renewing) : Native.quayside_connect(&admission, renewing));
            }
            if (handle.IsInvalid)
                throw new ArgumentException("A client needs a gate and a ticket, and a certificate's hash has 64 hex digits.");
        }

        /// <summary>Takes the newest picture. All that follows, down to the blocks, is as of the last call.</summary>
        public Status Update()
        {
            fixed (Frame* into = &frame) return Native.quayside_frame(handle, into);
        }

        /// <summary>The clock that all players share: ticks, 30 to the second. 0 until it is known.</summary>
        public double Tick => frame.Tick;
        public float SizeX => frame.SizeX;
        public float SizeY => frame.SizeY;
        public int BodyCount => (int)frame.BodyCount;
        public int BlockCount => (int)frame.BlockCount;

        /// <summary>All bodies, one after another, until the next Update or Dispose. For a NativeArray or a Span.</summary>
        public IntPtr Bodies => (IntPtr)frame.Bodies;

        /// <summary>The player's own is first, and is predicted. Nobody jumps from one frame to the next.</summary>
        public Body GetBody(int index) => frame.Bodies[Within(index, BodyCount)];

        public Block GetBlock(int index) => frame.Blocks[Within(index, BlockCount)];

        /// <summary>Copies as many bodies as fit, and returns how many that is.</summary>
        public int CopyBodies(Body[] into)
        {
            long bytes = (long)Math.Min(into.Length, BodyCount) * sizeof(Body);
            fixed (Body* first = into) Buffer.MemoryCopy(frame.Bodies, first, bytes, bytes);
            GC.KeepAlive(handle);
            return Math.Min(into.Length, BodyCount);
        }

        /// <summary>The floor of someone whose feet are at about this place, as of the last Update. With an infinite z it is the highest. A wall has none.</summary>
        public bool TryGetFloor(float x, float y, float z, out float height)
        {
            height = float.NaN;
            fixed (float* into = &height) Native.quayside_floor_under(handle, x, y, z, into);
            return !float.IsNaN(height);
        }

        /// <summary>The nth zone, from 0, that holds someone whose feet are at this place, as of the last Update.</summary>
        public bool TryGetZone(float x, float y, float z, int nth, out Zone zone)
        {
            zone = default(Zone);
            fixed (Zone* into = &zone) return Native.quayside_zone_at(handle, x, y, z, (uint)nth, into) == Status.Ok;
        }

        /// <summary>Takes the oldest event. Call it in each frame until it returns false.</summary>
        public bool Poll(out Event next)
        {
            next = default(Event);
            fixed (Event* into = &next) return Native.quayside_poll(handle, into) == Status.Ok;
        }

        /// <summary>Sends an input, at most 30 times a second. If it returns Ok, one event with this request answers it. A field out of its range gives BadArgument.</summary>
        public Status Act(Intent intent, ulong request = 0) => Native.quayside_act(handle, &intent, request);

        /// <summary>Says a word to the show's own rules, such as a vote. It is answered as Act is, and is heard once if it is accepted.</summary>
        public Status Say(ushort word, ulong request = 0) => Native.quayside_say(handle, word, request);

        /// <summary>The board of the show's own rules, as of the last Update, if it has any. An Emote above 8 is then the badge Emote - 8.</summary>
        public bool TryGetBoard(out Board board)
        {
            board = default(Board);
            fixed (Board* into = &board) return Native.quayside_board(handle, into) == Status.Ok;
        }

        public Status View(Viewing viewing) => Native.quayside_view(handle, &viewing);

        /// <summary>Asks whose a body is, to come as <see cref="EventKind.Person"/>. That never changes, so keep it.</summary>
        public Status Who(uint body, ulong request = 0) => Native.quayside_who(handle, body, request);

        /// <summary>Asks which number the player with this id has, to come as the Number of an <see cref="EventKind.Accepted"/>.</summary>
        public Status NumberOf(string id, ulong request = 0)
        {
            fixed (byte* text = Utf8(id)) return Native.quayside_number_of(handle, text, request);
        }

        /// <summary>Has up to eight players shown wherever they are, in place of any before.</summary>
        public Status Follow(ulong[] players)
        {
            fixed (ulong* first = players) return Native.quayside_follow(handle, first, (uint)players.Length);
        }

        /// <summary>Gives a cue, as a performer. With tick 0 it starts two seconds after the venue takes it. Its text may hold no NUL.</summary>
        public Status GiveCue(string topic, string data, ulong tick = 0, uint lasts = 0, uint elapsed = 0, ulong request = 0)
        {
            fixed (byte* t = Utf8(topic), d = Utf8(data))
            {
                var cue = new Cue { Tick = tick, Topic = t, Data = d, Lasts = lasts, Elapsed = elapsed };
                return Native.quayside_cue(handle, &cue, request);
            }
        }

        /// <summary>Sends everyone else 1 to 256 bytes, as a performer: a pose, say. Any other length, or role, gives BadArgument.</summary>
        public Status Stream(byte[] bytes)
        {
            fixed (byte* first = bytes) return Native.quayside_stream(handle, first, (uint)(bytes?.Length ?? 0));
        }

        /// <summary>The newest sample of a performer's stream, as of the last Update, if one has come in the last second.</summary>
        public bool TryGetSample(uint body, out Sample sample)
        {
            sample = default(Sample);
            fixed (Sample* into = &sample) return Native.quayside_sample(handle, body, into) == Status.Ok;
        }

        /// <summary>The record of the cues that this program's players have had, for <see cref="RecallCues"/> in its next run.</summary>
        public static byte[] SaveCues()
        {
            // It may grow between two calls.
            for (uint length = 0; ;)
            {
                var bytes = new byte[length];
                Status status;
                fixed (byte* first = bytes) status = Native.quayside_save_cues(first, length, &length);
                if (status == Status.NotYet) continue;
                Array.Resize(ref bytes, status == Status.Ok ? (int)length : 0);
                return bytes;
            }
        }

        /// <summary>Call it before joining. If the world has been restored since, no player is told a moment twice.</summary>
        public static Status RecallCues(byte[] saved)
        {
            fixed (byte* first = saved) return Native.quayside_recall_cues(first, (uint)(saved?.Length ?? 0));
        }

        /// <summary>Answers <see cref="EventKind.Renew"/>. It may also be called unasked.</summary>
        public Status Renew(string[] gates, string ticket, string[] certificates = null)
        {
            fixed (byte* g = Utf8(gates), c = Utf8(certificates), t = Utf8(ticket))
            {
                var admission = new Admission { Gates = g, Certificates = c, Ticket = t };
                return Native.quayside_renew(handle, &admission);
            }
        }

        /// <summary>Takes the body out of the venue. It ends in <see cref="EventKind.Left"/>.</summary>
        public Status Leave() => Native.quayside_leave(handle);

        /// <summary>Hangs up. The body stays for 90 s, and the same ticket finds it again.</summary>
        public void Dispose()
        {
            frame = default(Frame);
            handle.Dispose();
        }

        static int Within(int index, int count)
        {
            if ((uint)index >= (uint)count) throw new ArgumentOutOfRangeException(nameof(index));
            return index;
        }

        // The library would read only up to a NUL, and half of a surrogate pair has no UTF-8. So text that has either
        // becomes what is not UTF-8, and is refused as a bad argument.
        static byte[] Utf8(string text)
        {
            byte[] bytes = Encoding.UTF8.GetBytes(text + "\0");
            bool isWhole = Encoding.UTF8.GetString(bytes, 0, Array.IndexOf(bytes, (byte)0)) == (text ?? "");
            return isWhole ? bytes : new byte[] { 0xff, 0 };
        }

        static byte[] Utf8(string[] list) => Utf8(list == null ? "" : string.Join(",", list));
    }
}
