import java.util.Random;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** Reads and writes a few znodes, and prints its history. */
public class Client {
    private static final Random RANDOM = new Random();

    public static void main(String[] arguments) throws Exception {
        while (true) {
            try (ZooKeeper session = new ZooKeeper(arguments[0], 4000, event -> {})) {
                while (true) {
                    call(session, "/k" + RANDOM.nextInt(4));
                    Thread.sleep(100);
                }
            } catch (KeeperException error) {
                System.out.println("failed: " + error.code());
            }
        }
    }

    private static void call(ZooKeeper session, String key) throws KeeperException, InterruptedException {
        if (RANDOM.nextBoolean()) {
            String value = Long.toHexString(RANDOM.nextLong());
            System.out.println("history: 1 write " + key + " " + value);
            try {
                session.setData(key, value.getBytes(), -1);
            } catch (KeeperException.NoNodeException absent) {
                session.create(key, value.getBytes(), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
            }
            System.out.println("history: 1 ok");
        } else {
            System.out.println("history: 1 read " + key);
            try {
                System.out.println("history: 1 ok " + new String(session.getData(key, false, null)));
            } catch (KeeperException.NoNodeException absent) {
                System.out.println("history: 1 ok nil");
            }
        }
    }
}
