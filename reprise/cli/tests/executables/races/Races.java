import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** A lost update in code that the JVM generates. The argument `fixed` selects the correct twin. */
public class Races {
    static volatile long count;
    static final AtomicLong done = new AtomicLong();

    static synchronized void addSafely() { count++; }

    public static void main(String[] arguments) {
        Runnable work = () -> {
            while (true) {
                if (arguments.length > 0) addSafely(); else count++;
                long atLeast = done.incrementAndGet();
                if (count < atLeast) throw new AssertionError("an update was lost");
                java.util.concurrent.locks.LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
            }
        };
        for (int worker = 0; worker < 3; worker++) new Thread(work).start();
    }
}
