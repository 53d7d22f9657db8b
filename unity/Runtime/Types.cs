// The types of quayside.h, which describes each field. A test holds these to its layout.
// Lengths are in metres: X east, Y north, Z up. Angles are in radians, anticlockwise from east.
using System;
using System.Text;

#pragma warning disable 0649 // The native library fills these.

namespace Quayside
{
    public enum Status : uint { Ok, NotYet, Busy, BadArgument, Ended, Panicked }

    public enum EventKind : uint
    {
        /// <summary>Its Number names the cluster. Keep that with any body id that is to outlast this client.</summary>
        Connected,
        Reconnecting, Accepted, Refused, Unknown, Cue, Person, Friend, Renew,
        Left, TurnedAway, Ended, Panicked, CueMoved,
        /// <summary>Its Number is the place in the queue. Its Lasts is a guess of the wait in seconds, or 0.</summary>
        Queued,
        /// <summary>The game has left thousands of cues unread, and Number of the oldest that are over have been dropped.</summary>
        CuesMissed,
    }

    public enum Layer : byte { Own, Near, Far }

    public enum Stance : byte { Walk, Press, Surf }

    [Flags]
    public enum BodyFlags : byte { Surfing = 1, Airborne = 2, Shoving = 4, Performer = 8 }

    /// <summary>What a player wants. It holds until the next, but a jump, shove or emote happens once.</summary>
    public struct Intent
    {
        public float Heading, Facing, Pace;
        public Stance Stance;
        byte jump, shove;
        public byte Emote;

        public bool Jump { get { return jump != 0; } set { jump = (byte)(value ? 1 : 0); } }
        public bool Shove { get { return shove != 0; } set { shove = (byte)(value ? 1 : 0); } }
    }

    /// <summary>What the player wants to be sent.</summary>
    public struct Viewing
    {
        /// <summary>The budget for while nothing is drawn: only the player's own body is sent.</summary>
        public const ushort Hidden = 65535;

        public float CameraX, CameraY;
        /// <summary>From 100 to 300, or <see cref="Hidden"/>. 0 is 300.</summary>
        public ushort BudgetKbit;
        byte wholeCrowd, hasCamera;

        // The whole crowd gains every body of 40,000, within about 40 cm at p99, for about 120 kbit/s. It is off
        // because it takes all of the budget that is left, and a client that draws nothing has no use for it. Turn it
        // on to draw the far crowd. See journal/the-whole-crowd.md.
        public bool WholeCrowd { get { return wholeCrowd != 0; } set { wholeCrowd = (byte)(value ? 1 : 0); } }
        public bool HasCamera { get { return hasCamera != 0; } set { hasCamera = (byte)(value ? 1 : 0); } }
    }

    /// <summary>A body, ready to be drawn. It is 24 bytes, and can go to a graphics buffer as it is.</summary>
    public struct Body
    {
        public uint Id;
        public float X, Y, Z;
        /// <summary>Not a number for a far body that has not been seen to walk.</summary>
        public float Facing;
        public BodyFlags Flags;
        public byte Emote;
        public Layer Layer;
        /// <summary>How much of its full radius it has, in eighths. Draw it no larger.</summary>
        public byte Size;
    }

    /// <summary>The public part of the board of a show's own rules, at the end of a final tick.</summary>
    public unsafe struct Board
    {
        public ulong Tick, Module;
        public fixed byte Bytes[256];
    }

    /// <summary>One moment of a performer's stream, such as a pose. The first Length of its bytes were sent.</summary>
    public unsafe struct Sample
    {
        public ulong Tick;
        public uint Body, Length;
        public fixed byte Bytes[256];

        /// <summary>For a game that has no unsafe code.</summary>
        public byte GetByte(int index)
        {
            if ((uint)index >= Length) throw new ArgumentOutOfRangeException(nameof(index));
            fixed (byte* first = Bytes) return first[index];
        }
    }

    public struct Block
    {
        public float West, South, East, North, Height, Underside;
    }

    /// <summary>A named part of the venue. It lies within this rectangle.</summary>
    public unsafe struct Zone
    {
        public float West, South, East, North;
        /// <summary>1 is fans, 2 performers and 4 spectators. The four high bits are the passes of a show's rules.</summary>
        public byte Admits;
        byte calm;
        public uint NameLength;
        public fixed byte Name[256];

        public bool Calm => calm != 0;

        /// <summary>This allocates a string.</summary>
        public string GetName() { fixed (byte* name = Name) return Encoding.UTF8.GetString(name, (int)NameLength); }
    }

    /// <summary>Its kind says which fields it uses. It holds no pointer, so it can be kept.</summary>
    public unsafe struct Event
    {
        public EventKind Kind;
        public uint Body;
        public ulong Request, Tick, Number;
        public uint Lasts, Elapsed, NameLength, TextLength;
        public fixed byte Name[56];
        public fixed byte Text[408];

        /// <summary>Whether the session is over.</summary>
        public bool IsLast => Kind >= EventKind.Left && Kind <= EventKind.Panicked;

        /// <summary>A cue's topic, or a person's name. This allocates a string.</summary>
        public string GetName() { fixed (byte* name = Name) return Encoding.UTF8.GetString(name, (int)NameLength); }

        /// <summary>A cue's data, a person's look, or a reason. This allocates a string.</summary>
        public string GetText() { fixed (byte* text = Text) return Encoding.UTF8.GetString(text, (int)TextLength); }
    }

    unsafe struct Frame
    {
        public double Tick;
        public Body* Bodies;
        public Block* Blocks;
        public uint BodyCount, BlockCount;
        public float SizeX, SizeY;
    }

    unsafe struct Admission
    {
        public byte* Gates, Certificates, Ticket;
    }

    unsafe struct Cue
    {
        public ulong Tick;
        public byte* Topic, Data;
        public uint Lasts, Elapsed;
    }
}
