package org.payledger.net;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Stands the nodes in a box of up to three dimensions. A node's <b>neighbours</b> are those in line with it, and it
 * reaches any other through them, one dimension a hop. On a small machine a packet costs far more than what it carries,
 * so a node that talks to a dozen neighbours in full packets outruns one that talks to a hundred peers. A small cluster
 * is a single line, where every node is a neighbour. Immutable.
 */
public final class Grid {
    /** Sends everything directly. */
    public static final Grid NONE = new Grid(List.of(), 1);

    private static final int MOST_DIMENSIONS = 3;
    /** A hop waits for a turn, which lengthens with the neighbours. The wire adds as much as this many more. */
    private static final int HOP_IN_NEIGHBOURS = 10;
    private static final int NOWHERE = -1;

    private final int[] nodeAt;
    private final int[] placeOf;
    private final int[] sides;
    private final int[] strides;

    /**
     * Lays out nodes in the order given.
     *
     * @param cellSize how many consecutive nodes replicate together; they make the first side, so that the packets that
     *        they exchange anyway carry calls too
     */
    public Grid(List<Integer> nodes, int cellSize) {
        nodeAt = nodes.stream().mapToInt(Integer::intValue).toArray();
        placeOf = new int[Arrays.stream(nodeAt).max().orElse(NOWHERE) + 1];
        Arrays.fill(placeOf, NOWHERE);
        for (int place = 0; place < nodeAt.length; place++)
            placeOf[nodeAt[place]] = place;
        sides = quickestSides(Math.max(1, nodeAt.length), cellSize);
        strides = new int[sides.length];
        for (int i = 0; i < sides.length; i++)
            strides[i] = i == 0 ? 1 : strides[i - 1] * sides[i - 1];
    }

    /** The length of each side. */
    public List<Integer> sides() {
        return Arrays.stream(sides).boxed().toList();
    }

    /**
     * The node to which a request goes next. It crosses its cell's dimension last. A neighbour that is not well is
     * passed by taking the dimensions in another order, or else by a step to the side.
     */
    int nextHop(int self, Message message, IntPredicate well) {
        int hops = message.via().length;
        int from = placeOf(self);
        int to = placeOf(message.to());
        // Nodes whose maps differ could pass a message round for ever.
        if (from == NOWHERE || to == NOWHERE || hops > 2 * sides.length) return message.to();
        int blocked = NOWHERE;
        for (int dimension = sides.length - 1; dimension >= 0; dimension--) {
            int next = moved(from, dimension, coordinate(to, dimension));
            if (next == from || next >= nodeAt.length) continue;
            if (well.test(nodeAt[next])) return nodeAt[next];
            blocked = dimension;
        }
        if (blocked == NOWHERE || hops >= sides.length) return message.to();
        for (int step = 1; step < sides[blocked]; step++) {
            int aside = moved(from, blocked, (coordinate(to, blocked) + step) % sides[blocked]);
            if (aside != from && aside < nodeAt.length && well.test(nodeAt[aside])) return nodeAt[aside];
        }
        return message.to();
    }

    /** The nodes that may pass calls on through a node. There are none in a single line. */
    List<Integer> usersOf(int node) {
        List<Integer> users = new ArrayList<>();
        int place = placeOf(node);
        for (int dimension = 0; place != NOWHERE && sides.length > 1 && dimension < sides.length; dimension++) {
            for (int coordinate = 0; coordinate < sides[dimension]; coordinate++) {
                int other = moved(place, dimension, coordinate);
                if (other != place && other < nodeAt.length) users.add(nodeAt[other]);
            }
        }
        return users;
    }

    private int placeOf(int node) {
        return node >= 0 && node < placeOf.length ? placeOf[node] : NOWHERE;
    }

    private int coordinate(int place, int dimension) {
        return place / strides[dimension] % sides[dimension];
    }

    private int moved(int place, int dimension, int coordinate) {
        return place + (coordinate - coordinate(place, dimension)) * strides[dimension];
    }

    private static int[] quickestSides(int nodes, int cellSize) {
        int[] best = {nodes};
        for (int dimensions = 2; dimensions <= MOST_DIMENSIONS; dimensions++) {
            int[] sides = new int[dimensions];
            sides[0] = cellSize;
            int left = Math.ceilDiv(nodes, cellSize);
            for (int i = 1; i < dimensions; i++) {
                sides[i] = (int) Math.max(1, Math.round(Math.pow(left, 1.0 / (dimensions - i))));
                left = Math.ceilDiv(left, sides[i]);
            }
            if (delay(sides) < delay(best)) best = sides;
        }
        return best;
    }

    /** A message's mean delay, in units that only compare shapes. */
    private static double delay(int[] sides) {
        double hops = Arrays.stream(sides).mapToDouble(side -> 1 - 1.0 / side).sum();
        return hops * (Arrays.stream(sides).sum() - sides.length + HOP_IN_NEIGHBOURS);
    }
}
