// Prints C that compiles only if each type here is laid out as in quayside.h.
using System;
using System.Reflection;
using System.Runtime.InteropServices;
using System.Text.RegularExpressions;
using Quayside;

static class Layout
{
    static string Snake(string name) => Regex.Replace(name, "(?<=.)[A-Z]", "_$0").ToLowerInvariant();

    static void Assert(string what, long value) => Console.WriteLine($"_Static_assert({what} == {value}, \"\");");

    static void Main()
    {
        Console.WriteLine("#include <quayside.h>\n#include <stddef.h>");
        foreach (var type in typeof(Client).Assembly.GetTypes())
        {
            if (!type.IsValueType || type.IsEnum || type.IsNested) continue;
            Assert($"sizeof(Quayside{type.Name})", Marshal.SizeOf(type));
            foreach (var field in type.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic))
                Assert($"offsetof(Quayside{type.Name}, {Snake(field.Name)})", (long)Marshal.OffsetOf(type, field.Name));
        }
        foreach (var type in new[] { typeof(Status), typeof(EventKind), typeof(Layer) })
            foreach (var value in Enum.GetValues(type))
                Assert($"quayside_{Snake(type.Name)}_{Snake(value.ToString())}".ToUpperInvariant(), Convert.ToInt64(value));
    }
}
