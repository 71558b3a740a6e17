import com.sun.tools.attach.VirtualMachine;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.ObjectName;

/**
 * Makes a running node interpret most of its own code from now on, as a stand-in for a processor that has become far slower.
 * The arguments are its process id and a folder for two small files.
 */
public final class Interpret {
    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]).toAbsolutePath();
        Path rules = Files.writeString(folder.resolve("directives.json"), "[{match: \"org/payledger/*.*\", Exclude: true}]");
        var manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.putValue("Agent-Class", "Interpret");
        attributes.putValue("Can-Retransform-Classes", "true");
        Path jar = folder.resolve("interpret.jar");
        try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest);
                var own = Interpret.class.getResourceAsStream("Interpret.class")) {
            out.putNextEntry(new JarEntry("Interpret.class"));
            own.transferTo(out);
        }
        VirtualMachine node = VirtualMachine.attach(args[0]);
        node.loadAgent(jar.toString(), rules.toString());
        node.detach();
    }

    /** Loading a class anew discards the code that has inlined it. All classes at once would pause the node for too long. */
    public static void agentmain(String rules, Instrumentation jvm) throws Exception {
        ManagementFactory.getPlatformMBeanServer().invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "compilerDirectivesAdd", new Object[] {new String[] {rules}}, new String[] {String[].class.getName()});
        jvm.retransformClasses(Arrays.stream(jvm.getAllLoadedClasses())
                .filter(type -> type.getName().matches("org\\.payledger\\..*\\.(Encoder|Decoder|SpeedProbe)"))
                .toArray(Class<?>[]::new));
    }
}
