use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

const SENT_BYTES: usize = 3 * TURN_BYTES;

/// A connection that has used up the first ration and one turn on credit, and has more to read.
async fn held_back(intake: &Arc<Intake>) -> Paced {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    caller.write_all(&[0; SENT_BYTES]).await.unwrap();
    while socket.peek(&mut [0; SENT_BYTES]).await.unwrap() < SENT_BYTES {}
    let mut paced = Paced::new(socket, intake.clone(), Arc::default());
    paced.read_exact(&mut [0; 2 * TURN_BYTES]).await.unwrap();
    paced
}

#[tokio::test]
async fn a_backlog_stays_in_its_socket_until_the_queue_has_been_gone_through() {
    let intake = Intake::new();
    let mut paced = held_back(&intake).await;
    assert!(paced.read_u8().now_or_never().is_none());
    assert!(intake.admit_connection().now_or_never().is_none());

    tokio::spawn(intake.clone().renew(|_| ()));
    paced.read_exact(&mut [0; TURN_BYTES]).await.unwrap();
    intake.admit_connection().await;
}

#[tokio::test]
async fn an_old_backlog_of_many_calls_is_given_up_and_one_large_body_is_not() {
    for calls in [STALE.1, 1] {
        let intake = Intake::new();
        let mut paced = held_back(&intake).await;
        let backlog = paced.backlog.clone();
        (0..calls).for_each(|_| backlog.count_call());
        paced.mark.as_mut().unwrap().at -= STALE.0;

        tokio::spawn(intake.renew(|_| ()));
        let is_read = tokio::select! {
            byte = paced.read_u8() => byte.is_ok(),
            () = backlog.until_stale() => false,
        };
        assert_eq!(is_read, calls == 1);
    }
}

#[test]
fn one_long_queue_shrinks_the_ration_to_what_fits_a_short_one() {
    assert_eq!(next_ration(RATION_BYTES.1, QUEUE.1 * 16), RATION_BYTES.1 / 16);
    assert_eq!(next_ration(RATION_BYTES.1, QUEUE.1 * 1000), RATION_BYTES.0);
    assert_eq!(next_ration(RATION_BYTES.0, Duration::ZERO), 2 * RATION_BYTES.0);
}
