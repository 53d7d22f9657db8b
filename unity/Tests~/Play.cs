// A performer plays among a crowd: mono Play.exe GATE HASH TICKET BODIES
// It prints what it was told, and then what its frames allocated.
using System;
using System.Threading;
using Quayside;

static class Play
{
    static Client client;
    static readonly Body[] bodies = new Body[50000];
    static int answers, mostBodies;
    static object kept;

    static Event Await(EventKind kind)
    {
        for (; ; Thread.Sleep(1))
            while (client.Poll(out var next))
            {
                if (next.Kind == kind) return next;
                if (next.IsLast) throw new Exception(next.GetText());
            }
    }

    static void Frame(int number)
    {
        while (client.Poll(out var next))
        {
            if (next.IsLast) throw new Exception(next.GetText());
            if (next.Kind == EventKind.Accepted) answers++;
        }
        client.Update();
        mostBodies = Math.Max(mostBodies, client.CopyBodies(bodies));
        for (var i = 0; i < client.BodyCount; i++)
            if (client.GetBody(i).Id != bodies[i].Id) throw new Exception("the copy differs");
        for (var i = 0; i < client.BlockCount; i++) client.GetBlock(i);
        client.TryGetFloor(100, 5, 2, out var floor);
        client.TryGetZone(100, 5, 2, 0, out var zone);
        client.View(new Viewing { WholeCrowd = true, HasCamera = true, CameraX = number % 100, CameraY = 30 });
        if (number % 8 == 0) client.Act(new Intent { Heading = number, Jump = true });
        if (number % 64 == 0) client.Who(bodies[0].Id);
        Thread.Sleep(4);
    }

    static long Allocated(Action action)
    {
        var before = GC.GetAllocatedBytesForCurrentThread();
        action();
        return GC.GetAllocatedBytesForCurrentThread() - before;
    }

    static void Main(string[] args)
    {
        string[] gates = { args[0] }, certificates = { args[1] };
        client = new Client(gates, args[2], certificates, renews: true);
        var body = Await(EventKind.Connected).Body;

        Console.WriteLine($"renew {client.Renew(gates, args[2], certificates)}");
        client.Who(body, request: 7);
        var person = Await(EventKind.Person);
        Console.WriteLine($"person {person.Request} {person.GetName()} {person.GetText()}");
        client.NumberOf("9006", request: 8);
        Event friend;
        do friend = Await(EventKind.Accepted); while (friend.Request != 8);
        client.Follow(new[] { friend.Number });
        Console.WriteLine($"friend {Await(EventKind.Friend).Number == person.Number}");
        Console.WriteLine($"a cue with a NUL: {client.GiveCue("solo", "cut\0short")}");
        Console.WriteLine($"half a pair: {client.GiveCue("solo", "\ud83c")}, too fast: {client.Act(new Intent { Pace = 5 })}");
        client.GiveCue("solo", "é", lasts: 30);
        Event cue;
        do cue = Await(EventKind.Cue); while (cue.Body != body);
        Console.WriteLine($"cue {cue.GetName()} {cue.GetText()} {cue.Lasts}");

        for (var number = 0; mostBodies < int.Parse(args[3]) || answers == 0; number++) Frame(number);
        // The demo has rules, so this ends.
        for (var number = 0; !client.TryGetBoard(out var board) || board.Module == 0; number++) Frame(number);
        if (client.Say(0) != Status.BadArgument || client.Say(1, request: 9) != Status.Ok) throw new Exception("no word was said");
        for (Event next; !client.Poll(out next) || next.Request != 9;) Thread.Sleep(1);
        // Its band streams, and so does a performer whose ticket is good for that.
        if (client.Stream(new byte[256]) != Status.Ok) throw new Exception("nothing was streamed");
        foreach (var wrong in new[] { null, new byte[0], new byte[257] })
            if (client.Stream(wrong) != Status.BadArgument) throw new Exception("a sample of a wrong size was taken");
        var pose = default(Sample);
        for (var number = 0; !Array.Exists(bodies, it => it.Id != 0 && client.TryGetSample(it.Id, out pose)); number++) Frame(number);
        if (pose.Length != 16 || pose.GetByte(0) == 0 || pose.Body == body) throw new Exception("that is not the band's pose");
        answers = 0;
        var bytes = Allocated(() => { for (var number = 0; number < 500 || answers == 0; number++) Frame(number); });
        Console.WriteLine($"frames allocated {bytes} bytes; the counter sees an object: {Allocated(() => kept = new object()) > 0}");

        for (var number = 0; client.BlockCount == 0; number++) Frame(number);
        client.TryGetFloor(100, 5, float.PositiveInfinity, out var height);
        client.TryGetZone(100, 5, height, 0, out var stage);
        Console.WriteLine($"{stage.GetName()} at {height}; a floor outside: {client.TryGetFloor(-1, 5, 0, out height)}");

        var kinds = (EventKind[])Enum.GetValues(typeof(EventKind));
        Console.WriteLine($"last: {string.Join(" ", Array.FindAll(kinds, kind => new Event { Kind = kind }.IsLast))}");

        client.Leave();
        Await(EventKind.Left);
        client.Dispose();
        var saved = Client.SaveCues();
        if (saved.Length <= 40 || Client.RecallCues(saved) != Status.Ok || Client.RecallCues(null) != Status.BadArgument)
            throw new Exception("the record of cues was not kept");
    }
}
